# Fault runs with 64 validators

`declog chaos --validators 64`, at its default rate and duration, must pass on ten seeds that were drawn at random and recorded before any of them ran.

## Seeds

These twenty came from `od -An -N80 -tu4 /dev/urandom`. They run in this order.

```
3304684903 1023674963 1658157763 1778622701 1084590291
3040476758 1611442174 628790755 828902454 2635256030
1132815292 3645758740 1454226663 3946381308 1634074108
2299428665 606933647 157815075 3204560132 2085471748
```
