# Each test configures the project with one forbidden link added, which must stop it.
foreach(case "canopyd;world;world" "canopy_relative_nav;generator;(world|generator)" "canopy_store;device;device"
             "canopy_run;check;check")
  list(POP_FRONT case target library named)
  set(name ${target}_cannot_link_${library})
  file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/${name}.cmake
       "cmake_language(DEFER CALL target_link_libraries ${target} PRIVATE canopy_${library})")
  add_test(NAME build.${name}
           COMMAND ${CMAKE_COMMAND} -S ${PROJECT_SOURCE_DIR} -B ${name} --fresh -G ${CMAKE_GENERATOR} -DCANOPY_TESTS=OFF
                   -DCMAKE_PROJECT_Canopy_INCLUDE=${CMAKE_CURRENT_BINARY_DIR}/${name}.cmake)
  set_tests_properties(build.${name} PROPERTIES PASS_REGULAR_EXPRESSION "must not link canopy_${named}")
endforeach()

# The examples are built against an installation by tools/test_install.sh, and here so that the linter sees them.
add_library(client_example OBJECT ${PROJECT_SOURCE_DIR}/examples/client/where.cpp)
target_link_libraries(client_example PRIVATE Canopy::client)
add_executable(c_example ${PROJECT_SOURCE_DIR}/examples/c/locate.c)
target_link_libraries(c_example PRIVATE Canopy::canopy Threads::Threads)
add_executable(device_example ${PROJECT_SOURCE_DIR}/examples/device/embed.cpp)
target_link_libraries(device_example PRIVATE Canopy::device Canopy::dsp Canopy::store)
