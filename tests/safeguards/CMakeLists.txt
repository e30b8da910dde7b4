add_library(safeguard_switch OBJECT switch.cpp)
target_link_libraries(safeguard_switch PRIVATE canopy_base)

# The programs' own objects, linked once more with the switch. They find each other as neighbours.
add_custom_target(switchable)
foreach(program canopy canopyd)
  get_target_property(libraries ${program} LINK_LIBRARIES)
  add_executable(switchable_${program} $<TARGET_OBJECTS:${program}>)
  target_link_libraries(switchable_${program} PRIVATE safeguard_switch ${libraries})
  set_target_properties(switchable_${program} PROPERTIES OUTPUT_NAME ${program}
                        RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/switchable)
  add_dependencies(switchable_${program} ${program})
  add_dependencies(switchable switchable_${program})

  add_test(NAME safeguards.${program}_lacks_the_switch
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/lacks_switch.sh $<TARGET_FILE:${program}>
                   $<TARGET_FILE:switchable_${program}>)
endforeach()
