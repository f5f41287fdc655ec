#include "study/config/geometry.h"

#include <gtest/gtest.h>

#include "platform/base/errors.h"
#include "study/config/reference_system.h"
#include "study/config/study_file.h"

namespace quorra::study {
namespace {

Study stored_with(const std::string& tables) {
  return parse_study(
      "name = 'a'\ncells = 4\nsteps = 2\n[fields.depth]\n[runs]\ncount = 1\n" + tables,
      "study.toml", "/");
}

TEST(Geometry, AStoredStudyWithAnUnclearDateOpensWithoutIt) {
  const Study study = stored_with("[time]\nstep = 1\nunits = 'hours since 01-03-2020'");
  EXPECT_EQ(study.time->units, "hours after 01-03-2020");
  EXPECT_THROW(check_places_and_times(study, "study.toml"), UserError);
}

TEST(Geometry, AStoredStudyWhoseSystemCannotPlaceItOpensWithoutIt) {
  for (const std::string keys : {"crs = 'EPSG:27799'", "crs = 'EPSG:4326'\nunits = 'm'"}) {
    const Study study = stored_with("[mesh]\nshape = [2, 2]\n" + keys);
    EXPECT_EQ(labels_of(*study.places[0].mesh).wkt, "");
    EXPECT_THROW(check_places_and_times(study, "study.toml"), UserError);
  }
}

}  // namespace
}  // namespace quorra::study
