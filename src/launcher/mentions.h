#pragma once

#include <string>
#include <string_view>
#include <unordered_set>

namespace quorra::launcher {

// Texts that may name files. Each attempt asks them about every member of a crowded folder.
class Mentions {
 public:
  explicit Mentions(std::string_view text = {}) { add(text); }

  void add(std::string_view text);
  // Whether it stands there as a whole word.
  bool has(std::string_view name) const;
  const std::string& text() const { return text_; }

 private:
  std::string text_;
  std::unordered_set<size_t> words_;  // their hashes, which rule most names out without a search
};

// Its strings and imports. Its variables, numbers and comments name no file.
std::string naming_parts_of_python(std::string_view code);

}  // namespace quorra::launcher
