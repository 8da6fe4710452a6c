# Installs the manual, README.md and CHANGELOG.md into one directory, and adapts their links to it.
# A link to a file that the package omits becomes that file's path in the source tree.
function(install_docs source_directory destination staging_directory)
  file(GLOB manual_pages "${source_directory}/docs/*.md")
  foreach(path ${manual_pages} "${source_directory}/README.md" "${source_directory}/CHANGELOG.md")
    file(READ "${path}" text)
    string(REGEX REPLACE "\\]\\((docs/|\\.\\./)" "](" text "${text}")
    string(REGEX REPLACE "\\[([^][]+)\\]\\(([a-z]+/[^)#]*|CONTRIBUTING\\.md)(#[^)]*)?\\)"
      "\\1 (`\\2` in the source tree)" text "${text}")
    get_filename_component(name "${path}" NAME)
    set(staged_path "${staging_directory}/${name}")
    file(REMOVE "${staged_path}")  # An earlier one may belong to root.
    file(WRITE "${staged_path}" "${text}")
    file(INSTALL "${staged_path}" DESTINATION "${destination}" TYPE FILE)
  endforeach()
  set(CMAKE_INSTALL_MANIFEST_FILES "${CMAKE_INSTALL_MANIFEST_FILES}" PARENT_SCOPE)
endfunction()
