#include "api/export/saved_page.h"

#include <fcntl.h>

#include <regex>

#include "api/export/checked_chunks.h"
#include "api/export/draft.h"
#include "api/export/whole_maps.h"
#include "api/service/descriptions.h"
#include "api/service/page.h"
#include "platform/os/base64.h"
#include "platform/os/descriptor_limit.h"

namespace quorra::api {
namespace {

constexpr uint64_t kMostPageBytes = 500'000'000;  // browsers give up at about this

// Nothing of the user's is in the page in any other way, so none of it can be taken for markup.
std::string packed_element(const std::string& id, ByteView bytes) {
  Bytes packed;
  deflate_bytes(bytes, packed);
  return fmt::format("<script type=\"text/plain\" id=\"{}\">{}</script>\n", id,
                     to_base64(text_of(packed)));
}

// A module that has no address of its own can import another only by a name in the import map.
void add_module(const std::filesystem::path& path, Json& imports) {
  static const std::regex kImport(R"re(from "(\.[^"]+)";)re");
  const std::string name = "quorra" + path.string();
  if (imports.contains(name)) return;
  imports[name] = "";
  std::string rest(page_files().at(path)), text;
  for (std::smatch found; std::regex_search(rest, found, kImport); rest = found.suffix()) {
    const std::filesystem::path other = (path.parent_path() / found.str(1)).lexically_normal();
    add_module(other, imports);
    text += fmt::format("{}from \"quorra{}\";", found.prefix().str(), other.string());
  }
  imports[name] = "data:text/javascript;base64," + to_base64(text + rest);
}

Json map_json(const Contents& contents, const FlatMap& map) {
  const estimator::Scenarios& scenarios = contents.scenarios();
  const std::vector<Axis> splits = contents.splits(map.field);
  const size_t split = map.index * places_in(splits) / contents.count(map.field, map.variable);
  const uint32_t scenario = split * scenarios.count() / places_in(splits);
  const study::Weights& weights = contents.study.weights;
  const bool is_weighted = weights.apply_to(map.field.name);
  const bool is_kept =
      std::ranges::find(contents.study.fields, map.field.name, &study::Field::name)->keep_values;
  size_t runs = 0;
  for (size_t row = split * contents.manifest.size(); const RunId run : contents.runs.ids()) {
    runs += is_weighted ? contents.run_weights.at(row++) > 0
                        : scenarios.of(run) == scenario && !(is_kept && weights.withdraw(run));
  }
  return {{"name", map.name},
          {"meaning", map.meaning},
          {"field", map.field.name},
          {"units", map.variable.units(map.field)},
          {"statistic", about(map.variable.kind).name},
          {"is_unitless", about(map.variable.kind).unitless},
          {"plane", map.variable.plane},
          {"of_change", map.variable.of_change},
          {"scenario", scenarios.count() > 1 ? Json(scenarios.names[scenario]) : Json()},
          {"weights", is_weighted ? Json(weights.sets[split % weights.sets.size()]) : Json()},
          {"runs", runs}};
}

class HtmlFile final : public WholeMaps {
 public:
  HtmlFile(const std::filesystem::path& path, const Contents& contents)
      : WholeMaps(contents), file_(open_file(path.c_str(), O_WRONLY)) {
    if (!file_) throw std::runtime_error(error_text());
  }

  void close() override {
    put(saved_page(contents()));
    for (size_t index = 0; const FlatMap& map : flat_maps(contents())) {
      for (uint32_t step = 0; step < map.field.steps; ++step)
        put(packed_element(fmt::format("values/{}/{}", index, step), read_bytes(map, step)));
      ++index;
    }
  }

 private:
  void put(std::string_view text) {
    write_at(file_, std::exchange(written_, written_ + text.size()), bytes_of(text));
    if (written_ <= kMostPageBytes) return;
    throw UserError(
        "the page would be over 500 MB, which a browser cannot open, so nothing was exported.\n  "
        "Choose less with --map, --step or --window. `quorra view maps.nc` shows maps of any "
        "size.");
  }

  const Descriptor file_;
  uint64_t written_ = 0;
};

}  // namespace

std::string saved_page(const Contents& contents) {
  const study::Study& study = contents.study;
  Json description = {
      {"name", study.name}, {"epoch", contents.epoch}, {"facts", facts_with_runs(contents)}};
  if (!study.weights.withdrawn.empty())
    description["facts"].push_back(
        Json::array({"withdrawn_run", fmt::to_string(fmt::join(study.weights.withdrawn, " "))}));
  std::string meshes;
  for (uint32_t index = 0; index < study.places.size(); ++index) {
    if (std::ranges::count(contents.fields, index, &study::Field::place) == 0) continue;
    const study::PlaceSpec& place = study.places[index];
    Json& about = description["places"].emplace_back(place_json(place));
    about["name"] = place.name;
    if (const std::optional<Window> window = contents.window_in_study(index))
      about["window"] = {
          {"first", window->first}, {"size", window->size}, {"columns", window->columns}};
    if (place.mesh)
      meshes +=
          packed_element(fmt::format("mesh/{}", description["places"].size() - 1),
                         framed_mesh(*place.mesh, contents.meshes[index].value_or(study::Mesh())));
  }
  for (const study::FieldSpec& field : contents.fields)
    description["fields"].push_back(field_json(study, contents.layout, field));
  for (const FlatMap& map : flat_maps(contents))
    description["maps"].push_back(map_json(contents, map));
  Json imports = Json::object();
  add_module("/saved/main.js", imports);
  return fmt::format(
      "{}<style>\n{}</style>\n<script type=\"importmap\">{}</script>\n"
      "<script type=\"module\">import \"quorra/saved/main.js\";</script>\n{}{}",
      page_files().at("/saved/start.html"), page_files().at("/style.css"),
      Json{{"imports", imports}}.dump(),
      packed_element("description", bytes_of(http::json_text(description))), meshes);
}

std::unique_ptr<MapFile> create_html(const std::filesystem::path& path, const Contents& contents) {
  return std::make_unique<HtmlFile>(path, contents);
}

}  // namespace quorra::api
