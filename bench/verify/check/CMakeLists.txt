add_executable(check_bench check_bench.cpp)
target_include_directories(check_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(check_bench PRIVATE canopy_report benchmark::benchmark_main)
