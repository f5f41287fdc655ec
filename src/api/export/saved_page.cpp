#include "api/export/saved_page.h"

#include <fcntl.h>

#include <regex>

#include "api/export/block_layers.h"
#include "api/export/checked_chunks.h"
#include "api/export/draft.h"
#include "api/export/whole_maps.h"
#include "api/service/descriptions.h"
#include "api/service/page.h"
#include "api/service/weights.h"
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

// A map's place along Contents::splits(), and along its variable's own axis.
std::pair<size_t, size_t> places_of(const Contents& contents, const FlatMap& map) {
  const size_t each =
      contents.count(map.field, map.variable) / places_in(contents.splits(map.field));
  return {map.index / each, map.index % each};
}

// Whether web/page/data/quantities.js asks for `other`, of the same runs, in order to draw `map`.
bool is_drawn_with(const Variable& map, const Variable& other, bool has_same_argument) {
  using enum estimator::Statistic::Kind;
  const bool is_extreme = other.kind == kMinimum || other.kind == kMaximum;
  if (map.of_change && !map.is_at_zero())
    return is_extreme || (other.is_at_zero() && (other.kind == kRate) == (map.kind == kLevel));
  const bool is_its_bound = other.kind == map.kind && has_same_argument &&
                            other.of_change == map.of_change && !is_confidence(other.plane);
  if (map.kind == kPercentile)
    return is_its_bound && map.plane == estimator::Plane::kRankErrorBound;
  if (map.kind == kLevel || map.kind == kMinimum || map.kind == kMaximum) return false;
  return is_extreme || is_its_bound ||
         (other.kind == kUnexplained && about(map.kind).needs == about(other.kind).needs);
}

// What /v1/maps says of the runs and the weights that are behind such maps.
Json answer_json(const Contents& contents, const study::FieldSpec& field, size_t split,
                 bool of_change) {
  const estimator::Scenarios& scenarios = contents.scenarios();
  const study::Weights& weights = contents.study.weights;
  const std::vector<RunId>& runs = contents.runs.ids();
  std::optional<uint32_t> baseline;
  if (of_change)
    baseline = std::ranges::find(scenarios.names, field.compare_with) - scenarios.names.begin();
  const ScenarioChoice scenario(
      scenarios, split * scenarios.count() / places_in(contents.splits(field)), baseline);
  const bool is_weighted = weights.apply_to(field.name);
  const bool is_kept =
      std::ranges::find(contents.study.fields, field.name, &study::Field::name)->keep_values;
  const std::vector<double> is_used = weigh(weights, {}, runs, scenario).counted;
  std::vector<RunId> without_weight;
  double unpaired = 0;
  for (size_t row = 0; row < runs.size(); ++row) {
    if (!scenario.has(runs[row]) || !is_kept) continue;
    const double weight = is_weighted ? contents.run_weights.at(split * runs.size() + row) : 1;
    if (is_used[row] == 0) unpaired += weight;
    if (is_used[row] == 0 || weight == 0) without_weight.push_back(runs[row]);
  }
  Json answer = {{"epoch", contents.epoch},
                 {"scenario_runs", scenarios.runs_of(scenario.index(), runs).size()},
                 {"runs_without_weight", without_weight}};
  if (scenarios.count() > 1) answer["scenario"] = scenarios.names[scenario.index()];
  if (of_change) answer["compare_with"] = field.compare_with;
  if (!is_weighted) return answer;
  answer.update({{"weights", weights.sets[split % weights.sets.size()]},
                 {"counted_rate", contents.counted_rates.at(split) - unpaired},
                 {"missing_rate", contents.missing_rates.at(split) + unpaired}});
  return answer;
}

void describe_maps(const Contents& contents, Json& description) {
  for (const FlatMap& map : flat_maps(contents)) {
    const Variable& variable = map.variable;
    const auto [split, argument] = places_of(contents, map);
    const std::string answer = fmt::format("{}/{}/{}", map.field.name, split, variable.of_change);
    if (Json& about = description["answers"][answer]; about.is_null())
      about = answer_json(contents, map.field, split, variable.of_change);
    description["maps"].push_back(
        {{"name", map.name},
         {"meaning", map.meaning},
         {"field", map.field.name},
         {"statistic", contents.statistic_name(map.field, variable, argument)},
         {"plane", kPlaneNames[size_t(variable.plane)]},
         {"split", split},
         {"of_change", variable.of_change},
         {"answer", answer},
         {"offered", matches_any(contents.options.maps, map.name)}});
  }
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

void choose_maps_to_draw_with(Contents& contents) {
  const std::vector<FlatMap> chosen = flat_maps(contents);
  std::vector<std::string> patterns = std::exchange(contents.only_maps, {});
  if (patterns.empty()) return;
  for (const FlatMap& other : flat_maps(contents)) {
    const auto [split, argument] = places_of(contents, other);
    const auto needs_it = [&, split = split, argument = argument](const FlatMap& map) {
      if (&map.field != &other.field) return false;
      const auto own = places_of(contents, map);
      return own.first == split &&
             is_drawn_with(map.variable, other.variable, own.second == argument);
    };
    if (!matches_any(patterns, other.name) && std::ranges::any_of(chosen, needs_it))
      patterns.push_back(other.name);
  }
  contents.only_maps = patterns;
}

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
  for (const study::FieldSpec& field : contents.fields) {
    Json& about = description["fields"].emplace_back(field_json(study, contents.layout, field));
    const auto whole = std::ranges::find(study.fields, field.name, &study::Field::name);
    about["keep_values"] = whole->keep_values;  // whether the study did, and not the page
    if (contents.steps_skipped(field) > 0 || whole->steps > field.steps)
      about["only_step"] = contents.steps_skipped(field);
  }
  const estimator::Scenarios& scenarios = contents.scenarios();
  description["scenarios"] = scenarios.names;
  for (uint32_t index = 0; index < scenarios.count(); ++index)
    description["runs_by_scenario"].push_back(scenarios.runs_of(index, contents.runs.ids()));
  description["weighting"] = weighting_json(study.weights, {});
  describe_maps(contents, description);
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
