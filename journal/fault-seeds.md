# Fault runs on new seeds

These seeds came from `od -An -N120 -tu4 /dev/urandom`, and were recorded before any of them ran. The first ten are for
`declog chaos --validators 64`, and the other twenty for `declog chaos --validators 16`, each at the default rate and duration.

```
2411299059 3730579337 2679047538 1025692027 1539038192
4155816627 2362131536 2802573084 3957987917 2789808948
2239313374 3509756222 2530339580 560768369 3781484429
1716557014 1512181304 1779963502 3033651347 3923689993
3272051412 3116136651 1843603720 1879203091 1073068250
320185988 3682034438 3320750990 3002758354 2485485183
```
