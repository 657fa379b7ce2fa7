# Checks of release 0.4

## Fault runs

These seeds for `declog chaos --validators 64` were drawn at random before any run: 621467306, 234533868, 865745963.
