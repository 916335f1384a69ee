"""The share rule: claims, prices and the division of an arc. Routers import it, so numpy only."""
