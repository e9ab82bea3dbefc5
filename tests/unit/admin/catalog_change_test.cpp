#include "admin/catalog_change.h"

#include <gtest/gtest.h>

namespace vdarray {
namespace {

TEST(CatalogChangeTest, ChangeFailsIfItsTokenWasRevokedAfterTheAuthentication) {
    const CatalogUpdate update = add_request_checks({.user = "temporary", .token_digest = TokenDigest{1}},
                                                    [](Catalog&) { return Status(); }, {});
    Catalog catalog;
    catalog.tokens["temporary"] = {.digest = {1}};
    EXPECT_EQ(update(catalog), Status());
    catalog.tokens["temporary"] = {.digest = {2}};
    EXPECT_TRUE(absl::IsUnauthenticated(update(catalog))) << "another token has its name";
    catalog.tokens.clear();
    EXPECT_TRUE(absl::IsUnauthenticated(update(catalog)));
    EXPECT_EQ(add_request_checks({.user = "admin"}, [](Catalog&) { return Status(); }, {})(catalog), Status());
}

}  // namespace
}  // namespace vdarray
