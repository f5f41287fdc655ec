// Refuses a study in which something that is meant for a parameter would not be filled in.
//
// Braces mean much else, so a name in them is taken to be meant for a parameter only if it is that
// parameter's, or nearly; if it is a setting's whole value; or if it stands where a value would,
// while some parameter has no placeholder. A parameter that has none and is not mentioned is
// allowed, since a solver can also look it up. See journal/placeholders.md.
#pragma once

#include <set>

#include "study/sampling/design.h"
#include "study/sampling/placeholders.h"

namespace quorra::study {

// Give it every text that a solver gets, and then call finish(). Any call may throw UserError,
// which names the place and the remedy.
class PlaceholderCheck {
 public:
  // The formats are tried on the first `runs` of the design.
  PlaceholderCheck(const Design& design, uint32_t runs);

  // A value in the study file, such as an argument of runs.command.
  void add_value(const std::string& key, std::string_view text);
  // A file in runs.templates, in UTF-8 or the like.
  void add_template(const std::string& file, std::string_view text);
  // A file that the solver gets as it is. `remedy` follows the name of its placeholder.
  void add_unfilled(const std::string& file, std::string_view bytes, const std::string& remedy);

  // The parameters that no text so far has a placeholder for.
  std::vector<std::string> unused() const;
  void finish() const;

 private:
  struct Text;
  void add(const Text& text);
  void check_format(const Text& text, const Braces& braces);
  void check_unknown(const Text& text, const Braces& braces);
  void check_left_to_python(const Text& text);
  void note_other_marks(const Text& text);
  bool is_allowed(std::string_view mark) const;

  ParameterTable table_;
  std::vector<std::string> allowed_, built_ins_;
  std::set<std::string, std::less<>> used_, tried_;
  // Refusals that hold if a parameter turns out to have no placeholder: that one, or any.
  std::map<std::string, std::string, std::less<>> if_unused_;
  std::string if_any_unused_;
};

// Whether it is a file that may have placeholders, and not binary.
inline bool is_text(std::string_view bytes) { return bytes.find('\0') == bytes.npos; }

}  // namespace quorra::study
