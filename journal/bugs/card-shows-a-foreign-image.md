# A card showed an image from another repository

**Found by** a tester, which is a model.

**How it showed.** A stranger's card with `![](/admin/secret/resolve/main/plot.png)` showed that private image to a viewer who could read it. The author got nothing.

**Cause.** A path that was not in the repository was taken for a page of the hub, for images as for links. A full address of the hub did the same, and so did comments.

**Fix.** An image is loaded only from its own repository, or from a `data:` address. Any other loses its source. The hub cannot know all the ways
to spell its own host, and the page's policy already blocked other sites.

A policy with the repository's path in `img-src` would leave this to the browser. But it must name the host, so a proxy that hides that would break every image.

## Cost

An image of another site, which was never shown, no longer has its address in the page.

## Tests

`TestADocumentShowsOnlyImagesOfItsOwnRepository`. `TestMarkdownFilesAreRenderedWhereTheyLie` expected another site's address to stay, and now expects it to go.
