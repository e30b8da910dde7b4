# Device code must never see a scenario, a seed or the truth, and the checker must not reason as the device does.

# canopy_linked(RESULT TARGET) lists every target that TARGET links, however indirectly.
function(canopy_linked result target)
  set(found "")
  set(pending ${target})
  while(pending)
    list(POP_FRONT pending next)
    foreach(property LINK_LIBRARIES INTERFACE_LINK_LIBRARIES SOURCES)
      get_target_property(value ${next} ${property})
      # Names may stand inside generator expressions.
      string(REGEX MATCHALL "canopy_[a-z0-9_]+" names "${value}")
      foreach(name ${names})
        if(TARGET ${name} AND NOT name IN_LIST found)
          list(APPEND found ${name})
          list(APPEND pending ${name})
        endif()
      endforeach()
    endforeach()
  endwhile()
  set(${result} ${found} PARENT_SCOPE)
endfunction()

# canopy_forbid(TARGET LIBRARIES...) stops the configuration if TARGET links any of the libraries.
function(canopy_forbid target)
  if(NOT TARGET ${target})
    return()
  endif()
  canopy_linked(linked ${target})
  foreach(library ${ARGN})
    if(library IN_LIST linked)
      message(FATAL_ERROR "${target} must not link ${library}, directly or through another library")
    endif()
  endforeach()
endfunction()

function(canopy_enforce_isolation)
  foreach(target canopyd canopy_device canopy_client)
    canopy_forbid(${target} canopy_world canopy_generator canopy_limit canopy_simulation canopy_run
                  canopy_sweep canopy_check canopy_report)
  endforeach()
  canopy_forbid(canopy_check canopy_device canopy_neighbourhood canopy_link canopy_client)
endfunction()
