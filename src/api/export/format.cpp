#include "api/export/format.h"

#include <fmt/format.h>

#include <cmath>

namespace quorra::api {

Format format_of(const ExportOptions& options) {
  const std::filesystem::path type = options.file.extension();
  if (type == ".nc") return {options.for_gis ? create_gis_netcdf : create_netcdf, options.for_gis};
  if (type == ".tif" || type == ".tiff") return {create_geotiff};
  if (type == ".csv") return {create_csv, false};
  if (type == ".gpkg") return {create_geopackage};
  if (type == ".html") return {create_html};
  if (type == ".xmf" || type == ".xdmf") return {create_xdmf_arrays};
  throw UserError(
      fmt::format("cannot tell which format {} should have.\n  End its name in .nc for NetCDF, "
                  "in .tif for GeoTIFF, in .gpkg for outlines, in .csv for the gauges, in .html "
                  "for a browser, or in .xmf "
                  "for ParaView.",
                  options.file.string()));
}

void check_options(const ExportOptions& options) {
  const Format format = format_of(options);
  const auto refuse_if = [](bool is_wrong, const char* why) {
    if (is_wrong) throw UserError(why);
  };
  refuse_if(!format.flat && !options.maps.empty(),
            "--map needs a file in which each map has its own name.\n  Add --gis, or choose with "
            "--field and --percentile.");
  refuse_if(options.resolution && format.create != create_geotiff,
            "--resolution is for a GeoTIFF.\n  End the file's name in .tif.");
  refuse_if(format.is_xdmf() && options.file.filename().string().find(':') != std::string::npos,
            "XDMF's readers cut a file's name at a colon.\n  Choose a name without one.");
  const Question& question = options.question;
  refuse_if(
      format.flat && question.has_features(),
      "--at and --gauge make a table.\n  End the file's name in .csv, or in .nc without --gis.");
  refuse_if(!question.data.empty() && question.expressions.empty() && question.totals.empty(),
            "--data is for an expression.\n  Use its name in --expression or --total.");
  refuse_if(options.each_run && options.without_values,
            "--each-run and --without-values contradict each other.");
  refuse_if(options.each_run && (question.empty() ? format.has_maps() : format.flat),
            "--each-run is for the gauges.\n  End the file's name in .csv.");
  const std::vector<double>& window = options.window;
  refuse_if(
      !window.empty() && !(window.size() == 4 && window[0] <= window[2] && window[1] <= window[3]),
      "--window takes four numbers: the least x and y, and then the greatest.\n  An example "
      "is --window 3000,500,4000,1500.");
  refuse_if(!window.empty() && (question.has_features() || !question.totals.empty()),
            "--window is for maps.\n  For a total over part of the mesh, give --at a polygon.");
  refuse_if(!window.empty() && !format.has_maps(),
            "--window is for maps, and a CSV file has only the gauges.\n  Leave it out.");
  const double resolution = options.resolution.value_or(1);
  refuse_if(!(resolution > 0 && std::isfinite(resolution)),
            "--resolution must be a positive number: the width of a pixel.");
  const bool are_outlines = format.create == create_geopackage;
  refuse_if(!are_outlines && !options.levels.empty(),
            "--above is for outlines.\n  End the file's name in .gpkg, or use --exceed.");
  refuse_if(are_outlines && (options.levels.empty() || options.maps.empty()),
            "outlines need a map and a level.\n  Give both, as in --map peak_p95 --above 0.3.");
  refuse_if(std::ranges::any_of(options.levels, [](double level) { return !std::isfinite(level); }),
            "--above takes only finite numbers.");
}

}  // namespace quorra::api
