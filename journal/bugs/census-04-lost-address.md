# A device whose address had gone was unheard, and its status named no problem

Found by the tester `witnesses`, a model.

An interface came back with another address than the one in `--udp`. Every send failed. The device still heard multicasts, and `sends_failing` was said only while nothing was heard.

With `--multicast`, the daemon now checks each second that the host has its address. If not, it sends from its multicast socket, and neighbours answer there. The status also says `sends_failing` whenever most sends fail.

The tests are `LocalLink.ADeviceWhoseAddressHasGoneIsStillHeardAndAnswered` and `Diagnosing.ADeviceThatHearsItsPeersAndCannotSendSaysSo`. The check costs one socket a second.
Binding to any address instead would have opened the port on links that the operator left out.
