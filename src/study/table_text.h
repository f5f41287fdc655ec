#pragma once

#include <string>
#include <string_view>

#include "platform/base/codec.h"

namespace quorra::study {

// The text of a study's tables is design.table's, and then, after this, that of weights.table if
// there is one. No table can hold it. So whatever stores or compares the one has the other too.
constexpr char kBetweenTables = '\0';

// That text. It may have hundreds of megabytes, so all its copies share them.
class TableText : public SharedText {
 public:
  TableText() = default;
  TableText(std::string text) : SharedText(std::move(text)) {}
  TableText(const char* text) : SharedText(text) {}

  std::string_view of_design() const { return view().substr(0, view().find(kBetweenTables)); }
  std::string_view of_weights() const {
    return view().substr(std::min(of_design().size() + 1, view().size()));
  }
  bool operator==(const TableText& other) const {
    return view().data() == other.view().data() || view() == other.view();
  }
};

}  // namespace quorra::study
