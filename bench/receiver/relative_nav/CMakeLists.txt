add_executable(neighbourhood_bench neighbourhood_bench.cpp hostile.cpp
               ${PROJECT_SOURCE_DIR}/tests/receiver/relative_nav/trial.cpp)
target_include_directories(neighbourhood_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(neighbourhood_bench PRIVATE canopy_relative_nav canopy_sweep CLI11::CLI11 Threads::Threads)
