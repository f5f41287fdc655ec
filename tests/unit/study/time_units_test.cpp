#include "study/time_units.h"

#include <gtest/gtest.h>

namespace quorra::study {
namespace {

TEST(TimeUnits, DatesWithTheYearFirstGetOneForm) {
  for (const auto& [given, date] : std::initializer_list<std::pair<std::string, std::string>>{
           {"2020", "2020-01-01"},
           {"2020-3", "2020-03-01"},
           {"20200301 ", "2020-03-01"},
           {"2020.03.01 00:00:00", "2020-03-01"},
           {"2020-02-28 24:00", "2020-02-29"},
           {"2020-03-01 6", "2020-03-01 06:00:00"},
           {"2020-03-01_06:00:07.25", "2020-03-01 06:00:07.25"},
           {"2020-03-01 0630", "2020-03-01 06:30:00"},
           {"2020-03-01t06:00z", "2020-03-01 06:00:00 UTC"},
           {"2020-01-01 00:00:00 +1", "2019-12-31 23:00:00 UTC"},
           {"1953-01-31 22:00 UTC-3:30", "1953-02-01 01:30:00 UTC"}}) {
    const TimeUnits units("Hrs since " + given);
    EXPECT_EQ(units.standard, "hours since " + date);
    EXPECT_EQ(TimeUnits(units.standard).since, date);
  }
}

TEST(TimeUnits, NoReaderIsGivenADateThatItCouldMisread) {
  for (const std::string date :
       {"01/03/2020", "01-03-2020", "13.03.2020", "20-03-01", "1 March 2020", "March 1, 2020",
        "01JAN2020 00:00", "2020-02-30", "2020-13-01", "2020-03-01 6:00 PM", "2020-03-01 06:00 CET",
        "2020-03-01 25:00", "2020-03-01 06:30.5", "2020-03-01-06", "01032020", "06:00",
        "March 2020", "sept. 1953", "JAN2020"}) {
    const TimeUnits units("hours since " + date);
    EXPECT_EQ(units.unclear_date, date);
    EXPECT_EQ(units.standard, "hours after " + date);
    EXPECT_EQ(TimeUnits(units.standard).unclear_date, date);
  }
}

TEST(TimeUnits, AnEventIsNoDate) {
  const TimeUnits units("min since the 1953 breach");
  EXPECT_EQ(units.since + units.unclear_date, "");
  EXPECT_EQ(units.standard, "min after the 1953 breach");
}

}  // namespace
}  // namespace quorra::study
