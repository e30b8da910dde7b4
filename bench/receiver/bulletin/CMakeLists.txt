add_executable(relay_bench relay_bench.cpp)
target_link_libraries(relay_bench PRIVATE canopy_run)
target_include_directories(relay_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
