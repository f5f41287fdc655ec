// The members of sources and derivations that came with format 10. They are a record of their own
// in the identity. A later member gets another: see directory/identity_file.cpp.
#pragma once

#include "platform/base/errors.h"
#include "study/layout.h"

namespace quorra::study {

struct Rules {
  std::vector<Source::Rule> of_sources;
  std::vector<uint32_t> peaks_of;  // for each field
  QUORRA_FIELDS(of_sources, peaks_of)

  static Rules of(const Layout& layout) {
    Rules rules;
    for (const Source& source : layout.sources) rules.of_sources.push_back(source.rule);
    for (const Field& field : layout.fields)
      rules.peaks_of.push_back(field.derived ? field.derived->peak_of : 0);
    return rules;
  }

  void add_to(Layout& layout) const {
    if (of_sources.size() != layout.sources.size() || peaks_of.size() != layout.fields.size())
      throw CorruptData("a study's rules are not as many as its fields");
    for (size_t i = 0; i < layout.sources.size(); ++i) layout.sources[i].rule = of_sources[i];
    for (size_t i = 0; i < layout.fields.size(); ++i) {
      if (auto& derived = layout.fields[i].derived) derived->peak_of = peaks_of[i];
    }
  }
};

}  // namespace quorra::study
