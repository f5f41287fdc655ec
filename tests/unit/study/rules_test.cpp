#include "study/rules.h"

#include <gtest/gtest.h>

namespace quorra::study {
namespace {

TEST(Rules, ThoseOfAnotherLayoutAreDamage) {
  Layout layout;
  layout.sources.resize(1);
  EXPECT_THROW(Rules().add_to(layout), CorruptData);
  const Rules rules = Rules::of(layout);
  EXPECT_NO_THROW(rules.add_to(layout));
  layout.fields.resize(1);
  EXPECT_THROW(rules.add_to(layout), CorruptData);
}

}  // namespace
}  // namespace quorra::study
