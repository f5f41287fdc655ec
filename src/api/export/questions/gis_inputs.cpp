#include "api/export/questions/gis_inputs.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include "api/export/draft.h"
#include "platform/http/framing.h"
#include "platform/os/files.h"
#include "platform/os/process.h"
#include "study/config/reference_system.h"
#include "study/mesh/globe.h"
#include "study/mesh/solver_file.h"
#include "study/mesh/study_fingerprint.h"
#include "study/sampling/saved_table.h"

namespace quorra::api {
namespace {

// Calls `take` with the answer of feed/gis_inputs.py to these words, of which the second is a file.
void ask_python(const std::vector<std::string>& words, const study::PlaceSpec& place,
                std::vector<std::string>& notes,
                const std::function<void(const http::Framed&)>& take) {
  const study::MeshSpec spec = place.mesh.value_or(study::MeshSpec());
  std::vector<std::string> command = study::feed_command("gis_inputs", {"osgeo"});
  command.insert(command.end(), {study::labels_of(spec).wkt, spec.units});
  command.insert(command.end(), words.begin(), words.end());
  // The tool does not start in this folder.
  command[command.size() - words.size() + 1] = std::filesystem::current_path() / words.at(1);
  const ToolResult result = run_tool(command, own_environment(), std::chrono::hours(1));
  constexpr std::string_view kStart = "<quorra>";  // Python may warn of something first
  const size_t start = result.output.find(kStart);
  if (!result.succeeded || start == result.output.npos)
    throw UserError(
        fmt::format("cannot use {}: {}\n  Nothing was exported.", words.at(1), result.output));
  const http::Framed answer = http::unframe(bytes_of(result.output).subspan(start + kStart.size()));
  for (const nlohmann::json& note : answer.header.at("notes")) notes.push_back(note);
  take(answer);
}

std::vector<double> next_numbers(Decoder& decoder, size_t count) {
  std::vector<double> numbers(count);
  for (double& number : numbers) number = decoder.next<double>();
  return numbers;
}

// From well-known binary that is flat, straight and little-endian, and whose parts do not overlap.
// Of a collection, only the parts with the most dimensions are taken.
void add_geometry(Decoder& wkb, study::Shape& shape) {
  enum : uint8_t { kPoint = 1, kLine, kPolygon };
  wkb.next<uint8_t>();
  const auto type = wkb.next<uint32_t>();
  const uint32_t parts = type >= kPolygon ? wkb.next<uint32_t>() : 1;
  for (uint32_t part = 0; part < parts; ++part) {
    if (type > kPolygon) {
      add_geometry(wkb, shape);
      continue;
    }
    study::Path path(type == kPoint ? 1 : wkb.next<uint32_t>());
    for (auto& [x, y] : path) x = wkb.next<double>(), y = wkb.next<double>();
    shape.add(type - kPoint, std::move(path), part > 0);
  }
}

std::string path_of(const Descriptor& file) {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), file.get());
}

// The rows of a CSV file, each with its line. GDAL's own reader loses rows after a stray quote.
// Null for any other file.
nlohmann::json rows_in(const std::filesystem::path& file, std::vector<std::string> numbers) {
  const std::string ending = study::in_lower_case(file.extension());
  if (ending != ".csv" && ending != ".tsv" && ending != ".psv") return nullptr;
  const std::optional<std::string> bytes = read_file(file);
  if (!bytes || bytes->empty()) return nullptr;  // Python says which
  numbers.insert(numbers.end(), {"x", "y", "easting", "northing"});
  auto rows = nlohmann::json::array();
  for (const auto& [line, fields] : study::rows_of_layer(*bytes, file.string(), numbers))
    rows.push_back({line, fields});
  return rows;
}

void read_layer(const Question& question, const study::PlaceSpec& place,
                const std::vector<std::string>& columns, std::vector<std::string>& notes,
                Features& features, std::vector<study::Shape>& shapes) {
  const Descriptor rows(::memfd_create("rows", MFD_CLOEXEC));
  write_at(rows, 0, bytes_of(rows_in(question.at, columns).dump()));
  std::vector<std::string> words = {"features", question.at, path_of(rows), question.layer,
                                    question.id};
  words.insert(words.end(), columns.begin(), columns.end());
  ask_python(words, place, notes, [&](const http::Framed& answer) {
    answer.header.at("names").get_to(features.names);
    answer.header.at("all_columns").get_to(features.all_columns);
    Decoder rest(answer.arrays);
    for (const nlohmann::json& name : answer.header.at("columns"))
      features.columns[name] = next_numbers(rest, features.names.size());
    while (shapes.size() < features.names.size()) add_geometry(rest, shapes.emplace_back());
  });
}

void add_gauge(const std::string& text, size_t axes, Features& features,
               std::vector<study::Shape>& shapes) {
  const size_t equals = text.rfind('=');
  std::string point = text.substr(equals + 1);
  std::erase(point, ' ');
  const size_t comma = point.find(',');
  const auto x = study::parse_number(point.substr(0, comma));
  const auto y = comma == point.npos ? 0 : study::parse_number(point.substr(comma + 1));
  if (equals == text.npos || (comma == point.npos && axes != 1) || !x || !y)
    throw UserError(
        fmt::format("cannot read --gauge {}.\n  Write it like weir=452310.5,206442.", text));
  features.names.push_back(text.substr(0, equals));
  shapes.emplace_back().add(0, {{*x, *y}});
}

std::optional<study::Mesh> mesh_of(const study::PlaceSpec& place) {
  if (!place.mesh || place.mesh->is_grid()) return std::nullopt;
  return study::read_checked_mesh(*place.mesh, place.cells);
}

}  // namespace

Features read_features(const Question& question, const study::PlaceSpec& place,
                       const std::vector<std::string>& columns, std::vector<std::string>& notes) {
  if (!place.mesh)
    throw UserError("--at needs to know where the cells are.\n  Give the study a [mesh].");
  Features features;
  std::vector<study::Shape> shapes;
  for (const std::string& gauge : question.gauges)
    add_gauge(gauge, place.mesh->shape.size(), features, shapes);
  if (shapes.empty()) read_layer(question, place, columns, notes, features, shapes);
  study::Cut cut = study::cut_shapes(*place.mesh, mesh_of(place).value_or(study::Mesh()), shapes);
  if (cut.pieces.empty()) {
    throw UserError(fmt::format(
        "no feature of {} is on the mesh, so nothing was exported.\n  {} Check the reference "
        "systems of both, and that x comes first.",
        question.at.empty() ? "--gauge" : question.at.string(), cut.extents));
  }
  features.pieces = std::move(cut.pieces), features.on_mesh = std::move(cut.on_mesh);
  const auto off = std::ranges::count(features.on_mesh, 0.0);
  const auto partly = std::ssize(shapes) - off - std::ranges::count(features.on_mesh, 1.0);
  if (off > 0)
    notes.push_back(fmt::format("Off the mesh, and so without figures: {} of the {} features.", off,
                                shapes.size()));
  if (partly > 0)
    notes.push_back(fmt::format("Only partly on the mesh: {} of the {} features. See on_mesh.",
                                partly, shapes.size()));
  return features;
}

Features gauges_as_features(const study::FieldSpec& field) {
  if (field.gauges.empty()) {
    throw UserError(
        fmt::format("a CSV file needs places, and {} has no gauges.\n  Name some with --at, or ask "
                    "for a --total.",
                    field.name));
  }
  Features features{.names = field.gauge_labels.names,
                    .on_mesh = std::vector(field.gauges.size(), 1.0)};
  for (uint32_t gauge = 0; gauge < field.gauges.size(); ++gauge) {
    features.pieces.push_back({field.gauges[gauge], gauge});
    if (field.gauge_labels.names.empty())
      features.names.push_back(std::to_string(field.gauges[gauge]));
  }
  std::ranges::stable_sort(features.pieces, {}, &study::Piece::cell);
  return features;
}

study::CellMeasure read_cell_data(const std::string& source, const study::PlaceSpec& place,
                                  std::vector<std::string>& notes) {
  const Descriptor positions(::memfd_create("positions", MFD_CLOEXEC));
  if (place.mesh && place.mesh->shape.size() != 1 && !source.ends_with(".npy")) {
    const std::optional<study::Mesh> mesh = mesh_of(place);
    std::vector<std::array<double, 2>> points;
    for (uint64_t id = 0; id < place.cells; ++id) {
      const std::array at =
          mesh ? study::position_in(*mesh, id, *place.mesh)
               : std::array{place.mesh->centre(id, 0), place.mesh->centre(id, 1), 0.0};
      points.push_back({at[0], at[1]});
    }
    write_at(positions, 0, std::as_bytes(std::span(points)));
  }
  study::CellMeasure data;
  ask_python({"data", source, std::to_string(place.cells), path_of(positions)}, place, notes,
             [&](const http::Framed& answer) {
               Decoder rest(answer.arrays);
               data.values = next_numbers(rest, place.cells);
             });
  return data;
}

}  // namespace quorra::api
