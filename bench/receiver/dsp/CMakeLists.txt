add_executable(dsp_bench correlator_bench.cpp)
target_include_directories(dsp_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests/receiver/dsp)
target_link_libraries(dsp_bench PRIVATE canopy_dsp dsp_kernel_cases benchmark::benchmark_main)
