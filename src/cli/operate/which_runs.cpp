#include "cli/operate/which_runs.h"

#include <fmt/format.h>

#include "cli/report/table.h"

namespace quorra::cli {
namespace {

std::string amount_in(const std::string& units, double value) {
  return fmt::format("{:.3g}{}", value, units.empty() || units == "1" ? "" : " " + units);
}

std::string why_it_is_far(const api::NotableRuns::Far& far, const api::NotableRuns& field) {
  const std::string own = amount_in(field.units, far.own),
                    others = amount_in(field.units, far.others);
  using enum api::NotableRuns::Far::Sign;
  return far.sign == kHeightForExtent
             ? fmt::format("{} reaches {}, where runs that wet more cells reach about {}",
                           field.field, own, others)
         : far.sign == kHeight
             ? fmt::format("{} reaches {}, and the rest {} at most", field.field, own, others)
             : fmt::format("{} is {} from the median map, and the rest {} at most", field.field,
                           own, others);
}

}  // namespace

std::string which_runs(const std::vector<api::NotableRuns>& fields) {
  Table far, worst;
  for (const api::NotableRuns& field : fields) {
    for (const auto& one : field.far)
      far.push_back({fmt::format("run {}", one.run), why_it_is_far(one, field)});
    std::vector<std::string> shares;
    for (const auto& [run, share] : field.worst)
      shares.push_back(fmt::format("run {} in {:.2g}%", run, std::min(100 * share, 99.0)));
    if (field.worst.size() == 1) shares = {fmt::format("run {} in all", field.worst[0].run)};
    worst.push_back({fmt::format("{}{}{}", field.field, field.low_is_worse ? "'s minimum" : "",
                                 field.is_from_a_sample ? ", from a sample" : ""),
                     fmt::to_string(fmt::join(shares, ", "))});
  }
  std::string text;
  if (!far.empty()) {
    text += "Some runs stand far from the rest:\n" + aligned(far, "  ") +
            paragraph(
                "Each may be a rare flood, or a mistake such as feet for metres. `quorra log "
                "RUN` and `quorra replay RUN --into DIR` show which. To take a run out of the "
                "kept fields, list it in the study file's weights.withdrawn.");
  }
  if (worst.empty()) return text;
  return text + "Which runs set the maximum, in the cells where the runs differ?\n" +
         aligned(worst, "  ") + "\n";
}

std::string nearest_runs(const std::string& map, const api::NearRuns& near) {
  constexpr size_t kNextNamed = 3;
  std::vector<std::string> next;
  for (size_t i = 1; i < std::min(near.runs.size(), kNextNamed + 1); ++i) {
    next.push_back(fmt::format("run {} by {}", near.runs[i].run,
                               amount_in(near.units, near.runs[i].distance)));
  }
  return fmt::format("Run {} is nearest to {}. It differs by {}, as a root mean square{}{}.\n",
                     near.runs.at(0).run, map, amount_in(near.units, near.runs[0].distance),
                     next.empty() ? "" : "; ", fmt::join(next, ", "));
}

}  // namespace quorra::cli
