# vdarray_next stands for the next release in tests/cluster/test_upgrade.py. It has the next feature version, and adds a
# message, wire fields and a stored field as docs/formats/changes.md prescribes.
#
# The edits apply to copies in the build directory. Only those copies, and the sources that include an edited header,
# are compiled again. The linker prefers these objects to the library's.

# Replaces the matches of the regular expression `pattern` in the copy of src/`path`.
function(edit_source path pattern replacement)
  if(NOT DEFINED text_${path})
    file(READ ${PROJECT_SOURCE_DIR}/src/${path} text_${path})
    set(edited_paths ${edited_paths} ${path} PARENT_SCOPE)
  endif()
  string(REGEX REPLACE "${pattern}" "${replacement}" text "${text_${path}}")
  if(text STREQUAL "${text_${path}}")
    string(APPEND text "#error \"an edit in tests/next_release/CMakeLists.txt no longer matches src/${path}\"\n")
  endif()
  set(text_${path} "${text}" PARENT_SCOPE)
endfunction()

edit_source(common/release.cpp "kMaxFeatureVersion = [0-9]+" [[\0 + 1]])
edit_source(common/release.cpp "VDARRAY_VERSION" [[\0 "-next"]])

# Wire fields, which are also sent to the previous release: in a request, and in the identity that the handshake signs.
edit_source(format/upgrade_messages.h [[VDARRAY_TAGGED_FIELDS\((array_id[^)]*)\)]]
  [[std::string sender_label; VDARRAY_TAGGED_FIELDS(\1, sender_label)]])
edit_source(controller/control_plane/feature_version_service.cpp "const auto response = "
  [[request.sender_label = "next"; \0]])
edit_source(drive/log_service.cpp [[Caller caller, const ExchangeFeatureVersion& request\) {]] [[\0
    static std::map<std::string, int> counts;
    if (counts[request.sender_label]++ == 0) spdlog::info("received sender_label={:?}", request.sender_label);]])
edit_source(rpc/handshake.cpp "namespace vdarray {" [[\0
struct NextIdentity : NodeIdentity {
    void visit_fields(auto&& visitor) const {
        NodeIdentity::visit_fields([&](const auto&... fields) { visitor(fields..., std::string("next")); });
    }
};]])
edit_source(rpc/handshake.cpp [[std::optional\((directory_->get_identity\(\))\)]] [[std::optional(NextIdentity{\1})]])

# A message, which the previous release answers by closing the channel. It is sent only after the finalization.
edit_source(format/upgrade_messages.h "namespace vdarray {" [[\0
struct StoreLabel {
    static constexpr MessageType kType{0x7fff};
    std::string label;
    VDARRAY_TAGGED_FIELDS(label)
};]])
edit_source(controller/control_plane/feature_version_service.cpp "DriveState& state = "
  [[if (catalog_.get_snapshot()->feature_version == release_.max_feature_version) channel->send(StoreLabel{"stored"});
            \0]])
edit_source(drive/log_service.cpp "case ExchangeFeatureVersion::kType:" [[case StoreLabel::kType:
            return device_.store_label(channel.parse_body<StoreLabel>(message).value().label);
        \0]])

# A stored field, which that message sets.
edit_source(drive/log_layout.h [[VDARRAY_TAGGED_FIELDS\(([^)]*feature_version[^)]*)\)]]
  [[std::string label; VDARRAY_TAGGED_FIELDS(\1, label)]])
edit_source(drive/log_device.h "Task<FeatureVersion> raise_feature_version" [[void store_label(const std::string& label) {
        if (std::exchange(superblock_.label, label) != label) store_superblock();
    }
    \0]])
edit_source(drive/log_device.cpp [[if \(accept_feature_version\)]]
  [[spdlog::info("loaded label={:?}", superblock_.label); \0]])

add_executable(vdarray_next ${PROJECT_SOURCE_DIR}/src/cli/main.cpp)
target_include_directories(vdarray_next BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/src)
target_link_libraries(vdarray_next PRIVATE vdarray_library)
target_precompile_headers(vdarray_next PRIVATE ${precompiled_headers})
set_target_properties(vdarray_next PROPERTIES EXPORT_COMPILE_COMMANDS OFF)

foreach(path ${edited_paths})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/${path})
  file(CONFIGURE OUTPUT src/${path} CONTENT "@text_${path}@" @ONLY)
  target_sources(vdarray_next PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/src/${path})
endforeach()

# Adds the sources that include an edited header, directly or indirectly.
file(GLOB_RECURSE other_paths RELATIVE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/src/*.h ${PROJECT_SOURCE_DIR}/src/*.cpp)
set(affected_paths ${edited_paths})
while(affected_paths)
  list(REMOVE_ITEM other_paths ${affected_paths})
  list(JOIN affected_paths "|" alternatives)
  set(affected_paths)
  foreach(path ${other_paths})
    file(STRINGS ${PROJECT_SOURCE_DIR}/src/${path} include_lines REGEX "^#include \"(${alternatives})\"")
    if(include_lines)
      list(APPEND affected_paths ${path})
      target_sources(vdarray_next PRIVATE ${PROJECT_SOURCE_DIR}/src/${path})
    endif()
  endforeach()
endwhile()
