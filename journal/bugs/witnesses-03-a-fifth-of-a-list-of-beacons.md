# A partition shrinks the fifth of a list of beacons (open)

Found by the tester `witnesses`, a model.

With `--multicast` and no list, a partition leaves a device with three of its fifteen neighbours, who are all under a liar. It forgets the other twelve, and a fifth of three is none.

No fix has been tried. Taking the fifth of the longest list so far would close it, and would cost a small group its pooled bounds for good once it has passed through a crowd.
`Census.AListOfBeaconsKeepsItsFifthThroughAPartition` shows it, and is expected to fail.
