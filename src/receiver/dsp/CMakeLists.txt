canopy_library(dsp canopy_base canopy_gnss canopy_hal hwy::hwy)
# The kernels need 128-bit vectors, so the last resort is Highway's emulation of them, not its one-lane target.
target_compile_definitions(canopy_dsp PUBLIC HWY_BROKEN_EMU128=0)
# AVX-512 with VNNI, which Highway 1.0 leaves out unless asked.
target_compile_definitions(canopy_dsp PUBLIC HWY_WANT_AVX3_DL)
canopy_kernels(kernels/*.cpp)
# Built by Clang 14, the resampler's AVX-512 kernel dies on a signal, which GCC's does not. Such builds use AVX2.
if(CMAKE_CXX_COMPILER_ID STREQUAL "Clang" AND CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  target_compile_definitions(canopy_dsp PUBLIC "HWY_DISABLED_TARGETS=(HWY_AVX3|HWY_AVX3_DL)")
endif()
# With sanitizers the lanes' unrolled loops take over seven minutes to compile. Rolled up, they take 25 times as long to
# run, and daemons would miss their deadlines. So this one file goes without, but for the tests of dsp.
if(CANOPY_INSTRUMENT)
  set_property(SOURCE kernels/lane_kernels.cpp APPEND PROPERTY COMPILE_OPTIONS -fno-sanitize=all)
endif()
# On ARM, GCC's first scheduling hoists the rows' loads until the sums spill, which adds a third to the GPS loop.
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_SYSTEM_PROCESSOR MATCHES "aarch64|arm64")
  set_property(SOURCE kernels/lane_kernels.cpp APPEND PROPERTY COMPILE_OPTIONS -fno-schedule-insns)
endif()
