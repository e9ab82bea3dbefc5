# Generates the definition of get_assets() in src/admin/assets.h, and sets assets_source to its path.
function(add_asset path content_type file)
  set(file ${PROJECT_SOURCE_DIR}/src/admin/assets/${file})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
  file(READ ${file} content)
  string(APPEND asset_entries "{\"${path}\", \"${content_type}\", R\"asset(${content})asset\"},\n")
  set(asset_entries "${asset_entries}" PARENT_SCOPE)
endfunction()

add_asset(/ "text/html; charset=utf-8" dashboard.html)
add_asset(/dashboard.css text/css dashboard.css)
foreach(module dashboard elements event_list format history_charts overview stalls volume_table)
  add_asset(/${module}.js text/javascript ${module}.js)
endforeach()
add_asset(/v1/openapi.yaml application/yaml openapi.yaml)

set(assets_source ${PROJECT_BINARY_DIR}/generated/assets.cpp)
file(CONFIGURE OUTPUT ${assets_source} @ONLY CONTENT [[
#include "admin/assets.h"

std::span<const vdarray::Asset> vdarray::get_assets() {
    static constexpr Asset kAssets[] = {@asset_entries@};
    return kAssets;
}
]])
