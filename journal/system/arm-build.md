# Building for ARM

## The problem

Handhelds are ARM machines, and `canopyd` did not compile for one. Highway builds each kernel for SVE too, whose vectors have no size and so cannot be kept in an array or a structure.

## What was tried

| Step | Result |
|---|---|
| Leave SVE out of the one file that failed, `cholesky.cpp`, as the correlator's module already did | The daemon built. The generator then failed in the same way, so `canopy` and the package did not. |
| Leave it out once, on Highway's own target | Every module that links Highway is covered, and the correlator's copy of the rule is gone. Chosen. |
| An `std::array` of structures of vectors in the generator | It still failed on NEON. GCC compiles an implicit constructor for the baseline processor, and cannot inline Highway's into it. Two plain arrays have no constructor. |

Rewriting the kernels for SVE was not tried. Handhelds' SVE vectors have 128 bits, as NEON's do.

## The libraries

Debian's multiarch is the usual way to get another processor's libraries. But the development packages of GeographicLib and simdjson cannot be installed for two processors, so the ARM ones would
have removed those that the native build needs. The script therefore gives `apt-get` package lists of its own, downloads, and unpacks into the build folder. Nothing of the machine's changes.
`dpkg-shlibdeps` knows only installed packages, so the package's dependencies are read from the unpacked packages' `shlibs` files.

## What the test shows

Under qemu as a Cortex-A53, the eleven tests that compare each kernel with plain code pass. So does a pooled run of four devices on samples, whose 32 pooled fixes the native checker judges with every claim.
That run is in virtual time. A test with deadlines would measure qemu. No real ARM processor has run Canopy.
